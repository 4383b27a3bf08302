#![no_main]

libfuzzer_sys::fuzz_target!(|data: &[u8]| (rankcast_fuzzing::INBOX.run)(data));
