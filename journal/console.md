# What the console shows

Each problem below was seen in Chromium at `99caaee`, and has a test in `internal/e2e/console_values_test.go`.

| Problem | Rejected | Chosen |
| --- | --- | --- |
| 123456 minor units of COP showed as 123,456. `Intl` has the decimal places of local usage. | A list of exceptions in JavaScript: the importer needs the same table. | `moov-io/iso4217` behind `internal/money`, served as `exponents.json`. An unlisted code shows its stored integer, since two places would be a guess. |
| Of 205 entries, the 100th was on top. The page reversed the oldest 100. | Reading to the last page, which takes a request per 1,000 entries. | `newest_first` in the API. An account's postings are already chained from the newest. |
| Failures counted as writes, so retries made an outage look like more traffic. | | Three rates per region. The operations are a list of writes, so that a new read cannot count as one. |
| A region with two of three nodes killed showed as "Partitioned". | Counting the nodes that answer, which is wrong above three nodes, and where only HTTP is blocked. | No node is ready, and some group has under two voters that answer. |
| A request that hung left the page unchanged until its timeout of 8 s. | | The data's age is checked every second, apart from the requests. |
| A double click paid twice. A local payment is confirmed before the second click, so disabling the button until the answer did nothing. | One ID until the form changes, which forbids paying the same amount twice. | The buttons stay disabled for 500 ms, and a click that the browser counts as the second is dropped. |
| "Open both" reported existing accounts as opened, because a repeated opening is confirmed. | | It reads each account first. |

These were seen at `72d9fb2`:

| Problem | Rejected | Chosen |
| --- | --- | --- |
| At 1280 px, a long payee ID pushed -$1,234.50 out of its scroll container, leaving "-$1,23". | An ellipsis, which hides the part in which two IDs differ. Wrapping alone, since time, kind and amount can exceed a phone's width. | IDs wrap, and the amount column does not scroll horizontally. The test measures the cells at three widths. |
| When a region's last node died, the badge went from red to amber. It had its own list of states, without "No answer". | | The badge uses the severities of the region table. |
| Failed dropped to 0 at the same moment, since no node was left to count. | Keeping the last rate, which is a guess. "At least 0", which still reads as an improvement. | Failed is "Unknown" and the share within 30 ms is absent. A line names the nodes that are missing from the other figures. |
