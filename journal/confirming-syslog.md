# Knowing that syslog has delivered a line

| Option | Verdict |
|---|---|
| A line's age | What 0.6.0 did. A dead or hung collector loses lines of any age. |
| TCP's count of unacknowledged bytes | The kernel of a hung collector acknowledges all that fits its buffer. |
| Repeat the last megabyte after each restart | Receive buffers can be larger, and nothing would warn. |
| RELP | It confirms each line, but collectors that follow the manual do not speak it. |
| TLS's closing message | Chosen. The collector answers it only after it has read all before it. |

A server that has sent lines ends its connection every 10 s, which costs a handshake. It opens the next one first, since a collector that dies closes its end too, and the next connection then shows that.
That handshake's limit of 10 s is also what raises the warning. A break still repeats a megabyte, for what the collector had read and not stored.
