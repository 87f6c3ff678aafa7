# "Try again" undid a later mark

**How it showed.** A reviewer set Privileged to no while the network was cut, and then to yes. The banner of the failed change remained, and a click on it lifted the mark.

**Found by** a model that tested the console as a new user.

**Cause.** A failed change knew nothing of later ones, and each try got a new date, which turned the node's guard against late writes off.

**Fix.** A change to the same value of the same document drops the failed one. A later try keeps the date of the failure, so the node also refuses to lift a colleague's mark.

**Test.** `test_trying_again_undoes_no_later_mark`.
