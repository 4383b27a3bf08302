"""Stands in for an RTU: station 17, with a breaker at object 1."""

import signal

import c104


def operate(
    point: c104.Point, previous_info: c104.Information, message: c104.IncomingMessage
) -> c104.ResponseState:
    if not message.is_select_command:
        print("RTU: the breaker goes to", point.value, flush=True)
    return c104.ResponseState.SUCCESS


server = c104.Server(ip="127.0.0.1", port=2405)
breaker = server.add_station(common_address=17).add_point(
    io_address=1, type=c104.Type.C_DC_NA_1, command_mode=c104.CommandMode.SELECT_AND_EXECUTE
)
breaker.on_receive(operate)
server.start()
signal.pause()
