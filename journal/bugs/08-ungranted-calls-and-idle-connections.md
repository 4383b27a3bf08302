# A client with no grant filled memory, and idle console connections used up files

## How it showed

A client that could only subscribe left 128 `ApplyTopology` requests unfinished, and the node held 2 GB. On the loopback console,
1,100 idle connections took all of a monitor's descriptors.

## Cause

Each handler checked its own grant, and a handler with a single request runs only once that has come whole. The console let a
connection stay for good after one request that passed its guard, which on loopback is anybody's.

## Fix

The grant is checked from the method's name, before any of the request is read. A method that is not listed needs `operate`.
Console connections that have passed the guard get 64 places of their own, and 90 s from their last request.

## Cost

A browser that loses its place reconnects.

## Tests

`a_call_without_its_grant_is_refused_before_its_request_has_come` and
`idle_console_connections_are_bounded_with_or_without_a_login`.
