//! The CPU that the guest sees, and the facts about the host CPU that bound it.

use std::arch::x86_64::{__cpuid_count, _xgetbv};
use std::ops::{Deref, Range};
use std::sync::OnceLock;

use serde::{Deserialize, Serialize};
use understudy_channel::cpu_features::{CpuFeatures, combine_bits};

/// FPU, TSC, CMPXCHG8B, CMOV, CLFLUSH, MMX, FXSR, SSE and SSE2.
pub const LEAF_1_EDX: u32 = combine_bits(&[0, 4, 8, 15, 19, 23, 24, 25, 26]);
/// SYSCALL, NX, RDTSCP and long mode.
const EXTENDED_LEAF_1_EDX: u32 = combine_bits(&[11, 20, 27, 29]);

/// Family 17h, model 31h: an AMD CPU with the features above and without AVX-512.
const SIGNATURE: u32 = 0x0083_0f10;
const VENDOR: [u32; 3] =
    [u32::from_le_bytes(*b"Auth"), u32::from_le_bytes(*b"cAMD"), u32::from_le_bytes(*b"enti")];
const BRAND: [u8; 48] =
    *b"Understudy virtual CPU\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0";

/// The part of the guest's CPU that depends on the host. Replicas of a match must agree on it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostCpu(CpuFeatures);

impl Deref for HostCpu {
    type Target = CpuFeatures;

    fn deref(&self) -> &CpuFeatures {
        &self.0
    }
}

/// Returns the host CPU. The first call executes `cpuid`, so it must precede the trap.
pub fn get_host_cpu() -> &'static HostCpu {
    static HOST_CPU: OnceLock<HostCpu> = OnceLock::new();
    HOST_CPU.get_or_init(|| {
        assert!(is_x86_feature_detected!("xsaveopt"), "the CPU lacks XSAVEOPT");
        assert!(is_x86_feature_detected!("avx"), "the CPU lacks AVX");
        // SAFETY: XSAVEOPT is usable, so the kernel has enabled XGETBV.
        HostCpu(CpuFeatures::select_features(__cpuid_count, unsafe { _xgetbv(0) }))
    })
}

impl HostCpu {
    /// Returns the XSAVE components that a context holds.
    pub fn get_components(&self) -> u64 {
        self.components
    }

    /// Returns the bit and the bytes of each saved XSAVE component after x87 and SSE.
    pub(super) fn iterate_components(&self) -> impl Iterator<Item = (u64, Range<usize>)> {
        let layouts = self.component_layouts.iter().enumerate();
        layouts.filter(|(_, (length, _))| *length > 0).map(|(index, (length, offset))| {
            (1 << index, *offset as usize..(offset + length) as usize)
        })
    }

    /// Returns the `eax`, `ebx`, `ecx` and `edx` of `cpuid` for the guest.
    pub fn emulate_cpuid(&self, leaf: u32, subleaf: u32) -> [u32; 4] {
        match (leaf, subleaf) {
            (0, _) => [0xd, VENDOR[0], VENDOR[1], VENDOR[2]],
            // One logical processor with APIC id 0, and 64-byte cache lines.
            (1, _) => [SIGNATURE, 0x0001_0800, self.leaf_1_ecx, LEAF_1_EDX],
            (7, 0) => [0, self.leaf_7_ebx, 0, 0],
            (0xd, 0) => [self.components as u32, self.xsave_bytes, self.xsave_bytes, 0],
            // Subleaf 1 is zero: XSAVEOPT and XSAVEC would leave stale bytes in guest memory.
            (0xd, 2..8) => {
                let (length, offset) = self.component_layouts[subleaf as usize];
                [length, offset, 0, 0]
            }
            (0x8000_0000, _) => [0x8000_0008, VENDOR[0], VENDOR[1], VENDOR[2]],
            (0x8000_0001, _) => [SIGNATURE, 0, self.extended_leaf_1_ecx, EXTENDED_LEAF_1_EDX],
            (0x8000_0002..=0x8000_0004, _) => {
                let parts: [[u32; 4]; 3] = zerocopy::transmute!(BRAND);
                parts[(leaf - 0x8000_0002) as usize]
            }
            // Level 1 caches of 32 KiB, a level 2 cache of 512 KiB and a level 3 cache of 32 MiB.
            (0x8000_0005, _) => [0, 0, 0x2008_0140, 0x2008_0140],
            (0x8000_0006, _) => [0, 0, 0x0200_6140, 0x0100_8140],
            // Invariant TSC.
            (0x8000_0007, _) => [0, 0, 0, 0x100],
            // Addresses of 48 bits, and one core.
            (0x8000_0008, _) => [0x3030, 0, 0, 0],
            _ => [0; 4],
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hides_nondeterministic_instructions() {
        let [_, _, leaf_1_ecx, _] = get_host_cpu().emulate_cpuid(1, 0);
        let [_, leaf_7_ebx, leaf_7_ecx, _] = get_host_cpu().emulate_cpuid(7, 0);
        assert_eq!(leaf_1_ecx & (1 << 30), 0, "RDRAND");
        assert_eq!(leaf_7_ebx & combine_bits(&[4, 11, 18]), 0, "HLE, RTM and RDSEED");
        assert_eq!(leaf_7_ecx & (1 << 22), 0, "RDPID");
        assert_eq!(get_host_cpu().emulate_cpuid(0xd, 1), [0; 4], "XSAVEOPT and XSAVEC");
    }
}
