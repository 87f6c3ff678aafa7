# JavaScript that paged by a huge integer ended short

**Found by** a model that tested the clients.

**How it showed.** A script sorted by an integer above 2^53, sent each page's last `sort` back as `after`, and got two documents of five.

**Cause.** `JSON.parse` rounded the value. The node sent it exactly, and answered the rounded request rightly. It can't tell a rounded value from an intended one.

**Outcome.** This is no bug of ours. The API's reference says to parse such integers as `BigInt`, which the console does. There is no new test.
