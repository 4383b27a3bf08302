# A restart of the RTU's gateway reverses two gateways' commands

A tester (a model) of 0.5.0 had named it as a lead. I reproduced it on real processes while writing down what order is promised.

**How it showed.** One master's "close" waited in its paused gateway. Another's later "open" operated, and the RTU's gateway restarted. "Close" then operated too, and was confirmed.

**Cause.** Which command had gone last was known only in that gateway's memory.

**Fix.** [The notes](../gateway-refuses-or-doubts.md) show when the last command was given, as a struck-out note keeps its time. A successor refuses whatever came before that, and without notes, whatever came before its own start.
Noting the time for each object would refuse less, and take a table that outlives the commands.

**Cost.** A command that was on its way during a restart may be refused because of one for another object.

**Test.** `test_an_earlier_command_does_not_follow_a_later_one_across_a_restart_of_the_rtus_gateway`, in `hosts/test_connectors.py`. It was seen to fail without the fix.
