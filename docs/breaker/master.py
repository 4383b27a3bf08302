"""Stands in for a SCADA master: selects the breaker at station 17, and opens it."""

import sys
import time

import c104

client = c104.Client()
connection = client.add_connection(ip="127.0.0.1", port=2404, init=c104.Init.NONE)
breaker = connection.add_station(common_address=17).add_point(
    io_address=1, type=c104.Type.C_DC_NA_1, command_mode=c104.CommandMode.SELECT_AND_EXECUTE
)
client.start()
while connection.state != c104.ConnectionState.OPEN:
    time.sleep(0.1)
    # On a busy machine, c104 sometimes connects and sends no STARTDT.
    if connection.state == c104.ConnectionState.OPEN_MUTED:
        connection.unmute()
breaker.value = c104.Double.OFF
is_confirmed = breaker.transmit(c104.Cot.ACTIVATION)
client.stop()
print("master:", "confirmed" if is_confirmed else "not confirmed")
sys.exit(not is_confirmed)
