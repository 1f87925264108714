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

## The panels and the page's security

| Panel | Shows |
| --- | --- |
| Badge | The cluster's worst state. It is red for an alarm, and for a region that is closed or lacks a leader, a majority or an answer. Failed nodes and witnesses are named beside it. |
| Figures | Confirmed, refused and failed writes of the last 5 s, at the nodes that answer. A retry counts again. The share within 30 ms leaves out refusals. While a node does not answer they are marked as incomplete, and without an answer from a whole region, failures and that share are unknown. |
| Regions | Each region's ready nodes, and each link's state and lag, the worse of its two directions |
| Throughput, latency | Up to 5 minutes since the page was opened. Latency is measured in the nodes, and interpolated from histogram buckets. |
| Writes by region | The same three rates, whether the region has a majority, and which regions it cannot reach or trails by over 5 s |
| Account | The balance, the available amount, freezes, rights per region, metadata, open holds, and 100 entries at a time, by arrival or by time. Amounts have the decimal places of ISO 4217, or none for another code. |
| Payment | A payment, found by its paying account and ID: its payees and refunds, the state of a hold, or why it was refused, with the amounts |
| Shard health | Each replica's role. Its tooltip has the node, term and applied index. |
| Hottest accounts | The accounts that the default placement policy treats as busy, with estimated debits per second by region |

Once a second, the page asks its node for a report. That node collects the other nodes' reports from their HTTP
addresses, with the same token. A node that it cannot reach there is shown as not answering. Data is greyed and marked
as stale once a refresh fails, or after 4 s without one.

The `dev` process serves these controls on a loopback port of its own. The address holds a secret in its fragment, which
is valid until `dev` stops and is not an API token. When the output is not a terminal, and so may be a log, `dev` prints
the address of a private file that redirects there.

The files in `internal/node/console/static` and `internal/testtools/devcluster/static` are plain JavaScript modules, embedded as they
are. The content security policy allows only the page's own origin, no inline code and no assignment of HTML, so data
can only be shown as text. The token is kept in the tab's session storage.
