//! The text of `/proc/cpuinfo`, which follows from the `cpuid` table of the guest.

use understudy_protocol::log::MachineVersion;
use zerocopy::IntoBytes;

use super::cpuid::get_host_cpu;

/// The names that Linux gives to the bits of a register.
type FlagNames = &'static [(u32, &'static str)];

/// Each leaf with the index of its register among `eax`, `ebx`, `ecx` and `edx`.
#[rustfmt::skip]
const FLAGS: [(u32, usize, FlagNames); 6] = [
    (1, 3, &[
        (0, "fpu"), (4, "tsc"), (8, "cx8"), (15, "cmov"), (19, "clflush"), (23, "mmx"), (24, "fxsr"),
        (25, "sse"), (26, "sse2"),
    ]),
    (0x8000_0001, 3, &[(11, "syscall"), (20, "nx"), (27, "rdtscp"), (29, "lm")]),
    (0x8000_0007, 3, &[(8, "constant_tsc"), (8, "nonstop_tsc")]),
    (1, 2, &[
        (0, "pni"), (1, "pclmulqdq"), (9, "ssse3"), (12, "fma"), (13, "cx16"), (19, "sse4_1"), (20, "sse4_2"),
        (22, "movbe"), (23, "popcnt"), (25, "aes"), (26, "xsave"), (28, "avx"), (29, "f16c"),
    ]),
    (0x8000_0001, 2, &[(0, "lahf_lm"), (5, "abm"), (6, "sse4a"), (8, "3dnowprefetch")]),
    (7, 1, &[(0, "fsgsbase"), (3, "bmi1"), (5, "avx2"), (8, "bmi2"), (9, "erms"), (19, "adx"), (29, "sha_ni")]),
];

/// Linux does not list OSXSAVE.
#[cfg(test)]
const UNLISTED_FLAG: (u32, usize, u32) = (1, 2, 27);

fn decode_text(words: &[u32]) -> String {
    String::from_utf8_lossy(words.as_bytes()).trim_end_matches('\0').to_owned()
}

pub fn format_processor(version: MachineVersion) -> String {
    let read_leaf = |leaf| get_host_cpu().emulate_cpuid(version, leaf, 0);
    let [max_leaf, vendor_start, vendor_end, vendor_middle] = read_leaf(0);
    let [signature, ..] = read_leaf(1);
    let get_field = |shift: u32, mask: u32| signature >> shift & mask;
    let flags = FLAGS.iter().flat_map(|&(leaf, register, names)| {
        let bits = read_leaf(leaf)[register];
        names.iter().filter(move |(bit, _)| bits >> bit & 1 == 1).map(|(_, name)| *name)
    });
    format!(
        "processor\t: 0\nvendor_id\t: {}\ncpu family\t: {}\nmodel\t\t: {}\nmodel name\t: {}\nstepping\t: {}\n\
         cpu MHz\t\t: 1000.000\ncache size\t: {} KB\nphysical id\t: 0\nsiblings\t: 1\ncore id\t\t: 0\n\
         cpu cores\t: 1\napicid\t\t: 0\nfpu\t\t: yes\ncpuid level\t: {max_leaf}\nflags\t\t: {}\n\
         bogomips\t: 2000.00\nclflush size\t: 64\ncache_alignment\t: 64\n\
         address sizes\t: 48 bits physical, 48 bits virtual\n\n",
        decode_text(&[vendor_start, vendor_middle, vendor_end]),
        get_field(8, 0xf) + get_field(20, 0xff),
        get_field(16, 0xf) << 4 | get_field(4, 0xf),
        decode_text([0x8000_0002, 0x8000_0003, 0x8000_0004].map(read_leaf).as_flattened()),
        get_field(0, 0xf),
        read_leaf(0x8000_0006)[2] >> 16,
        Vec::from_iter(flags).join(" "),
    )
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cpu::cpuid::LEAF_1_EDX;

    #[test]
    fn names_every_feature_that_cpuid_reports() {
        let read_leaf = |leaf| get_host_cpu().emulate_cpuid(MachineVersion::CURRENT, leaf, 0);
        for (leaf, register, names) in FLAGS {
            // Linux lists the bits that AMD repeats from leaf 1 once.
            let repeated_bits = if (leaf, register) == (0x8000_0001, 3) { LEAF_1_EDX } else { 0 };
            let bits = read_leaf(leaf)[register] & !repeated_bits;
            for bit in (0..32).filter(|bit| bits >> bit & 1 == 1) {
                let is_named = names.iter().any(|(named_bit, _)| *named_bit == bit);
                assert!(is_named || (leaf, register, bit) == UNLISTED_FLAG, "{leaf:#x}: bit {bit}");
            }
        }
    }
}
