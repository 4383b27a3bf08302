#![no_main]

libfuzzer_sys::fuzz_target!(|data: &[u8]| (rankcast_fuzzing::IEC104.run)(data));
