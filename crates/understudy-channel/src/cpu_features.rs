//! The features of the host CPU that a program can see. The runtime hides all others, and the
//! compatibility class of a host covers only these.

use std::arch::x86_64::CpuidResult;

use serde::{Deserialize, Serialize};

/// The XSAVE components of a context: x87, SSE, AVX and the three of AVX-512. The `cpuid` table hides
/// AVX-512, but a program may use it without asking, and the runtime's own C library does.
const SAVED_COMPONENTS: u64 = 0xe7;

/// SSE3, PCLMULQDQ, SSSE3, FMA, CMPXCHG16B, SSE4.1, SSE4.2, MOVBE, POPCNT, AES, XSAVE, OSXSAVE, AVX
/// and F16C. RDRAND is absent.
const LEAF_1_ECX: u32 = combine_bits(&[0, 1, 9, 12, 13, 19, 20, 22, 23, 25, 26, 27, 28, 29]);
/// FSGSBASE, BMI1, AVX2, BMI2, ERMS, ADX and SHA. RDSEED, TSX and AVX-512 are absent.
const LEAF_7_EBX: u32 = combine_bits(&[0, 3, 5, 8, 9, 19, 29]);
/// LAHF, LZCNT and PREFETCHW.
const EXTENDED_LEAF_1_ECX: u32 = combine_bits(&[0, 5, 8]);

/// Returns the mask of the bits at `indexes`.
pub const fn combine_bits(indexes: &[u32]) -> u32 {
    match indexes {
        [] => 0,
        [index, rest @ ..] => (1 << *index) | combine_bits(rest),
    }
}

/// The part of the CPU of a program that depends on the host. Replicas of a match must agree on it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CpuFeatures {
    /// `ecx` of leaf 1.
    pub leaf_1_ecx: u32,
    /// `ebx` of leaf 7.
    pub leaf_7_ebx: u32,
    /// `ecx` of leaf 8000_0001h.
    pub extended_leaf_1_ecx: u32,
    /// The saved components that XCR0 enables.
    pub components: u64,
    /// The length that XSAVE writes for all of XCR0, which the program can read without a trap.
    pub xsave_bytes: u32,
    /// The length and offset of each XSAVE component after x87 and SSE.
    pub component_layouts: [(u32, u32); 8],
}

impl CpuFeatures {
    /// Selects the features from `read_cpuid`, which takes a leaf and a subleaf, and from XCR0.
    pub fn select_features(read_cpuid: impl Fn(u32, u32) -> CpuidResult, xcr0: u64) -> Self {
        let components = xcr0 & SAVED_COMPONENTS;
        Self {
            leaf_1_ecx: read_cpuid(1, 0).ecx & LEAF_1_ECX,
            leaf_7_ebx: read_cpuid(7, 0).ebx & LEAF_7_EBX,
            extended_leaf_1_ecx: read_cpuid(0x8000_0001, 0).ecx & EXTENDED_LEAF_1_ECX,
            components,
            xsave_bytes: read_cpuid(0xd, 0).ebx,
            component_layouts: std::array::from_fn(|index| {
                let layout = read_cpuid(0xd, index as u32);
                let is_saved = index >= 2 && components & (1 << index) != 0;
                if is_saved { (layout.eax, layout.ebx) } else { (0, 0) }
            }),
        }
    }
}
