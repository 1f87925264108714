// Injects network faults into the console's requests. Each pattern is a part of a URL, or null.
window.faults = {delayedPattern: null, lostPattern: null, delayedAnswers: [], transferIds: []};
{
  const sendRequest = window.fetch;
  window.fetch = async (url, options) => {
    if (url.endsWith('/transfers')) faults.transferIds.push(JSON.parse(options.body).id);
    const isMatch = (pattern) => pattern !== null && url.includes(pattern);
    const [isDelayed, isLost] = [isMatch(faults.delayedPattern), isMatch(faults.lostPattern)];
    const response = await sendRequest(url, isDelayed ? {...options, signal: null} : options);
    if (isDelayed && faults.delayedPattern !== null) await new Promise((resolve) => faults.delayedAnswers.push(resolve));
    if (isLost) throw new TypeError('Failed to fetch');
    return response;
  };
}
window.removeFaults = () => {
  faults.delayedPattern = faults.lostPattern = null;
  faults.delayedAnswers.splice(0).forEach((resolve) => resolve());
};
