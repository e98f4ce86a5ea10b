//! The CPU that the guest sees, and the facts about the host CPU that bound it.

use std::arch::x86_64::{__cpuid_count, _xgetbv};
use std::ops::{Deref, Range};
use std::sync::OnceLock;

use serde::{Deserialize, Serialize};
use understudy_channel::cpu_features::{CpuFeatures, combine_bits};
use understudy_protocol::log::MachineVersion;

use super::model::{Model, Vendor, ZEN_2, select_model};

/// FPU, TSC, CMPXCHG8B, CMOV, CLFLUSH, MMX, FXSR, SSE and SSE2.
pub const LEAF_1_EDX: u32 = combine_bits(&[0, 4, 8, 15, 19, 23, 24, 25, 26]);
/// SYSCALL, NX, RDTSCP and long mode.
const EXTENDED_LEAF_1_EDX: u32 = combine_bits(&[11, 20, 27, 29]);

/// The bit of SSE4a in `ecx` of leaf 8000_0001h.
const SSE4A: u32 = 1 << 6;

const BRAND: [u8; 48] =
    *b"Understudy virtual CPU\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0";

/// The type, the level and the size in KiB of each cache, and its ways. Lines have 64 bytes.
const CACHES: [(u32, u32, u32, u32); 4] =
    [(1, 1, 32, 8), (2, 1, 32, 8), (3, 2, 512, 8), (3, 3, 32_768, 16)];

/// The part of the guest's CPU that depends on the host. Replicas of a match must agree on it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostCpu {
    features: CpuFeatures,
    model: Model,
}

impl Deref for HostCpu {
    type Target = CpuFeatures;

    fn deref(&self) -> &CpuFeatures {
        &self.features
    }
}

/// Returns the host CPU. The first call executes `cpuid`, so it must precede the trap.
pub fn get_host_cpu() -> &'static HostCpu {
    static HOST_CPU: OnceLock<HostCpu> = OnceLock::new();
    HOST_CPU.get_or_init(|| {
        assert!(is_x86_feature_detected!("xsaveopt"), "the CPU lacks XSAVEOPT");
        assert!(is_x86_feature_detected!("avx"), "the CPU lacks AVX");
        // SAFETY: XSAVEOPT is usable, so the kernel has enabled XGETBV.
        let features = CpuFeatures::select_features(__cpuid_count, unsafe { _xgetbv(0) });
        let is_amd_design = matches!(&__cpuid_count(0, 0).ebx.to_le_bytes(), b"Auth" | b"Hygo");
        HostCpu { model: select_model(&features, is_amd_design), features }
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
    pub fn emulate_cpuid(&self, version: MachineVersion, leaf: u32, subleaf: u32) -> [u32; 4] {
        if version < MachineVersion::Fourth {
            return self.read_common_leaf(ZEN_2, leaf, subleaf);
        }
        let [eax, ebx, ecx, edx] = self.read_common_leaf(self.model, leaf, subleaf);
        match (self.model.vendor, leaf) {
            // AMD repeats the bits of leaf 1, except those of CLFLUSH, SSE and SSE2.
            (Vendor::Amd, 0x8000_0001) => {
                [eax, ebx, ecx | SSE4A, edx | LEAF_1_EDX & !combine_bits(&[19, 25, 26])]
            }
            // The descriptor FFh refers to leaf 4.
            (Vendor::Intel, 2) => [0xff01, 0, 0, 0],
            (Vendor::Intel, 4) => describe_cache(subleaf),
            // One thread in a core, and one core in a package.
            (Vendor::Intel, 0xb) if subleaf < 2 => [0, 1, (subleaf + 1) << 8 | subleaf, 0],
            (Vendor::Intel, 0xb) => [0, 0, subleaf & 0xff, 0],
            // Intel reserves the vendor, the signature and all caches but level 2 in the extended leaves.
            (Vendor::Intel, 0x8000_0000) => [eax, 0, 0, 0],
            (Vendor::Intel, 0x8000_0001) => [0, 0, ecx, edx],
            (Vendor::Intel, 0x8000_0005) => [0; 4],
            (Vendor::Intel, 0x8000_0006) => [0, 0, ecx & !0xf00, 0],
            _ => [eax, ebx, ecx, edx],
        }
    }

    /// Returns a leaf in the form that AMD defines.
    fn read_common_leaf(&self, model: Model, leaf: u32, subleaf: u32) -> [u32; 4] {
        let (vendor, signature) = (model.vendor.get_registers(), model.signature);
        match (leaf, subleaf) {
            (0, _) => [0xd, vendor[0], vendor[1], vendor[2]],
            // One logical processor with APIC id 0, and 64-byte cache lines.
            (1, _) => [signature, 0x0001_0800, self.leaf_1_ecx, LEAF_1_EDX],
            (7, 0) => [0, self.leaf_7_ebx, 0, 0],
            (0xd, 0) => [self.components as u32, self.xsave_bytes, self.xsave_bytes, 0],
            // Subleaf 1 is zero: XSAVEOPT and XSAVEC would leave stale bytes in guest memory.
            (0xd, 2..8) => {
                let (length, offset) = self.component_layouts[subleaf as usize];
                [length, offset, 0, 0]
            }
            (0x8000_0000, _) => [0x8000_0008, vendor[0], vendor[1], vendor[2]],
            (0x8000_0001, _) => [signature, 0, self.extended_leaf_1_ecx, EXTENDED_LEAF_1_EDX],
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

/// Returns the subleaf `index` of leaf 4.
fn describe_cache(index: u32) -> [u32; 4] {
    const SELF_INITIALIZING: u32 = 1 << 8;
    const LINE_BYTES: u32 = 64;
    CACHES.get(index as usize).map_or([0; 4], |&(kind, level, size_kibibytes, way_count)| {
        let set_count = size_kibibytes * 1024 / LINE_BYTES / way_count;
        let geometry = (way_count - 1) << 22 | (LINE_BYTES - 1);
        [SELF_INITIALIZING | level << 5 | kind, geometry, set_count - 1, 0]
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hides_nondeterministic_instructions() {
        let read_leaf =
            |leaf, subleaf| get_host_cpu().emulate_cpuid(MachineVersion::CURRENT, leaf, subleaf);
        let [_, _, leaf_1_ecx, _] = read_leaf(1, 0);
        let [_, leaf_7_ebx, leaf_7_ecx, _] = read_leaf(7, 0);
        assert_eq!(leaf_1_ecx & (1 << 30), 0, "RDRAND");
        assert_eq!(leaf_7_ebx & combine_bits(&[4, 11, 18]), 0, "HLE, RTM and RDSEED");
        assert_eq!(leaf_7_ecx & (1 << 22), 0, "RDPID");
        assert_eq!(read_leaf(0xd, 1), [0; 4], "XSAVEOPT and XSAVEC");
    }

    #[test]
    fn earlier_machines_name_the_same_model_on_every_host() {
        let read_leaf = |leaf| get_host_cpu().emulate_cpuid(MachineVersion::Third, leaf, 0);
        assert_eq!(read_leaf(0), [0xd, 0x6874_7541, 0x444d_4163, 0x6974_6e65]);
        assert_eq!(read_leaf(1)[0], 0x0083_0f10);
        assert_eq!(read_leaf(0x8000_0001)[2] & SSE4A, 0);
        assert_eq!([2, 4, 0xb].map(read_leaf), [[0; 4]; 3]);
    }

    #[test]
    fn reports_sse4a_only_for_a_model_of_amd() {
        for (vendor, expected) in [(Vendor::Amd, SSE4A), (Vendor::Intel, 0)] {
            let cpu = HostCpu { model: Model { vendor, ..ZEN_2 }, ..get_host_cpu().clone() };
            let [_, _, ecx, _] = cpu.emulate_cpuid(MachineVersion::CURRENT, 0x8000_0001, 0);
            assert_eq!(ecx & SSE4A, expected, "{vendor:?}");
        }
    }
}
