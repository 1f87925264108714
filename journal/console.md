# What the console shows

Each problem below was seen in Chromium at `99caaee`, and has a test in `internal/testtools/e2e/console_values_test.go`.

| Problem | Rejected | Chosen |
| --- | --- | --- |
| 123456 minor units of COP showed as 123,456. `Intl` has the decimal places of local usage. | A list of exceptions in JavaScript: the importer needs the same table. | `moov-io/iso4217` behind `internal/base/money`, served as `exponents.json`. An unlisted code shows its stored integer, since two places would be a guess. |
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

These were seen at `fe186d3`, and have tests in `internal/testtools/e2e/console_support_test.go`:

| Problem | Rejected | Chosen |
| --- | --- | --- |
| A payment could not be looked up, and a refusal was only a code. | A sentence from the server, which cannot format amounts for the reader. The balance at the time of the lookup, which is not the one that was refused. | A card that words the stored `amount_limit`. A refusal stores neither a currency nor which account was missing, so the page reads the accounts. |
| An entry's ID was a tooltip, and five columns did not fit 390 px. | A narrow layout of its own. | Two columns at every width: text with links, and the amount. |
| "Older entries" was hidden while a page loaded, and "Newer entries" took its position. | The attribute `disabled`, which drops the keyboard focus. | Both stay above a list of fixed height, with `aria-disabled`. |
| New entries and the ranking of hot accounts moved links under the mouse. | `:hover`, which stays on after a touch, so that a phone would never refresh. | A list keeps its rows while the mouse or the keyboard focus is on it, and says so. The balance still updates. |
| After a heal the latest payment was not on the first page. | Time as the default order: an account's first statement reads its whole history. Sorting one page, which misses later pages. | A choice of order, with `newest_first` in statements. |
| A failed witness was invisible, since it has no API. | An HTTP listener on witnesses. | It has failed if no answering node of its region is connected to it. |
| A token with a typographic quote made `fetch` throw, which showed an empty dashboard. | | The token is checked first, and the form stays until a report has arrived. |
| A payment to a dead region "may have been made", and kept that region's ID. | Treating every 503 as unsent, which a node's 503 is not. | The dev proxy answers 424 if it contacted no node. |
