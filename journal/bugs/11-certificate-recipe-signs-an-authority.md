# The manual's recipe for certificates could make any holder an authority

**How it showed.** A request with innocent names and `CA:TRUE` was signed as the manual said. Its holder issued itself a publisher's name, and published.

**Cause.** `-copy_extensions copy` copies every extension, and not only the names.

**Fix.** The recipe signs with `openssl req`, whose `-addext basicConstraints=critical,CA:FALSE` replaces what the request asks for. Nodes still accept chains, since
a real authority may well have intermediates. The changelog says how to check certificates that were issued before.

**Cost.** None.

**Test.** `a_certificate_that_is_signed_as_the_manual_says_can_sign_no_other` in `rankcast/tests/cli/setup.rs` runs the manual's own lines.
Its first form passed with the old recipe too, as the forged certificate had its issuer's name and failed for that reason.
