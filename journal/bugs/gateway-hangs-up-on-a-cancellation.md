# A cancellation costs other commands their answers

Found by a tester (a model) of the connectors, on real processes of 0.5.0.

**How it showed.** `c104` confirms a deactivation with cause 7. The gateway dropped that, and hung up 10 s later, just as another breaker was about to be confirmed.

**Cause.** It hung up on any unanswered command, in the belief that a late answer cannot come on a new connection. [It can](gateway-answer-passes-for-anothers.md).

**Fix.** It no longer hangs up, and takes either cause for a deactivation.

**Cost.** None.

**Test.** `test_an_unanswered_command_costs_no_other_its_answer_and_lends_it_none` in `hosts/test_connectors.py`.
