//! The vendor and model that `cpuid` names.
//!
//! Programs select code by model as well as by feature bits, so the host must execute every
//! instruction of the named model (journal/cpu-identity.md).

use serde::{Deserialize, Serialize};
use understudy_channel::cpu_features::{CpuFeatures, combine_bits};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Vendor {
    Amd,
    Intel,
}

impl Vendor {
    /// Returns `ebx`, `ecx` and `edx` of leaf 0.
    pub fn get_registers(self) -> [u32; 3] {
        let [start, middle, end] = zerocopy::transmute!(match self {
            Self::Amd => *b"AuthenticAMD",
            Self::Intel => *b"GenuineIntel",
        });
        [start, end, middle]
    }
}

/// A real processor.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Model {
    pub vendor: Vendor,
    /// The family, model and stepping, as in `eax` of leaf 1.
    pub signature: u32,
}

/// The model of the first three machine versions, on every host.
pub const ZEN_2: Model = Model { vendor: Vendor::Amd, signature: 0x0083_0f10 };

const ZEN: Model = Model { vendor: Vendor::Amd, signature: 0x0080_0f12 };
const BROADWELL: Model = Model { vendor: Vendor::Intel, signature: 0x0004_06f1 };
const HASWELL: Model = Model { vendor: Vendor::Intel, signature: 0x0003_06f2 };
const SANDY_BRIDGE: Model = Model { vendor: Vendor::Intel, signature: 0x0002_06d7 };
/// Every processor with AVX, which the runtime requires, executes the instructions of this one.
const NEHALEM: Model = Model { vendor: Vendor::Intel, signature: 0x0001_06a5 };

/// Bits of `ecx` of leaf 1, `ebx` of leaf 7 and `ecx` of leaf 8000_0001h.
type FeatureMasks = [u32; 3];

/// Each model, with the features that it adds to the preceding one.
const GENERATIONS: [(Model, FeatureMasks); 4] = [
    // PCLMULQDQ, AES and AVX.
    (SANDY_BRIDGE, [combine_bits(&[1, 25, 28]), 0, 0]),
    // FMA, MOVBE and F16C; FSGSBASE, BMI1, AVX2 and BMI2; LZCNT.
    (HASWELL, [combine_bits(&[12, 22, 29]), combine_bits(&[0, 3, 5, 8]), 1 << 5]),
    // ADX; PREFETCHW.
    (BROADWELL, [0, 1 << 19, 1 << 8]),
    // SHA. Every AMD design with it has the instructions that Intel lacks, such as SSE4a.
    (ZEN, [0, 1 << 29, 0]),
];

/// Returns the latest model that a host with `features` can run.
///
/// `is_amd_design` is equal within a compatibility class, since the class covers the results of
/// `rsqrtss`, in which the designs of AMD differ from all others.
pub fn select_model(features: &CpuFeatures, is_amd_design: bool) -> Model {
    let available = [features.leaf_1_ecx, features.leaf_7_ebx, features.extended_leaf_1_ecx];
    let is_runnable = |(model, masks): &(Model, FeatureMasks)| {
        (model.vendor == Vendor::Intel || is_amd_design)
            && masks.iter().zip(available).all(|(mask, bits)| bits & mask == *mask)
    };
    GENERATIONS.into_iter().take_while(is_runnable).last().map_or(NEHALEM, |(model, _)| model)
}

#[cfg(test)]
mod tests {
    use std::arch::x86_64::CpuidResult;

    use super::*;

    /// Returns the model for a host that has every feature but the `bit` of `leaf`.
    fn select_model_without(leaf: u32, bit: u32, is_amd_design: bool) -> Model {
        let read_cpuid = |requested_leaf, _| {
            let bits = !(u32::from(requested_leaf == leaf) << bit);
            CpuidResult { eax: 0, ebx: bits, ecx: bits, edx: bits }
        };
        select_model(&CpuFeatures::select_features(read_cpuid, 7), is_amd_design)
    }

    #[test]
    fn names_no_model_with_a_feature_that_the_host_lacks() {
        let cases = [
            ("ERMS", 7, 9, ZEN, BROADWELL),
            ("SHA", 7, 29, BROADWELL, BROADWELL),
            ("ADX", 7, 19, HASWELL, HASWELL),
            ("PREFETCHW", 0x8000_0001, 8, HASWELL, HASWELL),
            ("AVX2", 7, 5, SANDY_BRIDGE, SANDY_BRIDGE),
            ("MOVBE", 1, 22, SANDY_BRIDGE, SANDY_BRIDGE),
            ("AES", 1, 25, NEHALEM, NEHALEM),
        ];
        for (name, leaf, bit, expected_on_amd, expected_on_intel) in cases {
            assert_eq!(select_model_without(leaf, bit, true), expected_on_amd, "AMD, no {name}");
            assert_eq!(select_model_without(leaf, bit, false), expected_on_intel, "no {name}");
        }
    }
}
