# Which tests of addresses, keys and the history fail without their fixes

Most had never been seen to fail. A model put a switch on 64 lines of those fixes, built once, and ran each area's tests with each switch thrown in turn. 56 made a test fail. These eight did not, and each now has a test:

- a batch of format 6 at a rekeyed receiver of format 5
- holding a rival version that only numbers receivers otherwise
- a version that forgets a deleted keeper's id
- a rival that seals an open stream
- `apply` after a handover that 0.5.0 signed
- forgetting others' batches at a revocation
- a renamed link's old id, once the former link has closed
- a stop that a writer of 0.4.0 lists
