//! The properties of a host that must be equal for two replicas to stay in step.

use std::arch::asm;
use std::arch::x86_64::{
    __cpuid_count, _mm_cvtss_f32, _mm_rcp_ss, _mm_rsqrt_ss, _mm_set_ss, _xgetbv, CpuidResult,
};
use std::hint::black_box;

use understudy_channel::RUNTIME_INTERFACE_VERSION;
use understudy_channel::cpu_features::CpuFeatures;
use understudy_protocol::codec::encode_value;
use understudy_protocol::compatibility::CPU_SEPARATOR;
use understudy_protocol::peer::PEER_PROTOCOL_VERSION;

const ARCH_SET_CPUID: libc::c_long = 0x1012;

/// Returns a string that is equal on two hosts only if their replicas may be paired.
///
/// It covers the versions of the protocols, the CPU features that a program can see, and the results
/// of the instructions that differ between CPU designs. It does not cover the runtime executable,
/// which a match takes with it.
pub fn get_compatibility_class() -> String {
    let has_xsave = is_x86_feature_detected!("xsave");
    // SAFETY: `xgetbv` runs only if the operating system has enabled XSAVE.
    let xcr0 = if has_xsave { unsafe { _xgetbv(0) } } else { 0 };
    let mut hasher = blake3::Hasher::new();
    hasher.update(&encode_visible_features(__cpuid_count, xcr0, has_cpuid_faulting()));
    for word in sample_approximate_instructions() {
        hasher.update(&word.to_le_bytes());
    }
    let cpu_hash = &hasher.finalize().to_hex()[..16];
    format!(
        "peer{PEER_PROTOCOL_VERSION}-runtime{RUNTIME_INTERFACE_VERSION}{CPU_SEPARATOR}{cpu_hash}"
    )
}

/// Returns whether this host can trap `cpuid`.
pub fn has_cpuid_faulting() -> bool {
    // SAFETY: the call takes no pointer, and 1 selects the default state, in which `cpuid` works.
    // Linux refuses it with ENODEV if the CPU cannot trap the instruction.
    unsafe { libc::syscall(libc::SYS_arch_prctl, ARCH_SET_CPUID, 1) == 0 }
}

/// Encodes all that a program can learn from `cpuid` and from `xgetbv`, which never traps.
fn encode_visible_features(
    read_cpuid: impl Fn(u32, u32) -> CpuidResult,
    xcr0: u64,
    has_cpuid_faulting: bool,
) -> Vec<u8> {
    // Without faulting, generated code reads the real model and all features.
    let real_features = (!has_cpuid_faulting).then(|| {
        let [basic, structured, extended] = [1, 7, 0x8000_0001].map(|leaf| read_cpuid(leaf, 0));
        [
            basic.eax,
            basic.ecx,
            basic.edx,
            structured.ebx,
            structured.ecx,
            structured.edx,
            extended.ecx,
        ]
    });
    encode_value(&(CpuFeatures::select_features(read_cpuid, xcr0), xcr0, real_features))
}

/// Returns results of `rsqrtss`, `rcpss` and `fsin`, whose low bits are implementation-defined.
fn sample_approximate_instructions() -> impl Iterator<Item = u64> {
    (1..=1024_u16).flat_map(|index| {
        let input = black_box(f32::from(index) * 0.731);
        let mut sine = [0_u64; 2];
        // SAFETY: SSE and x87 are part of x86-64. The block reads 4 bytes of `input`, writes 10
        // bytes of `sine`, and leaves the x87 stack empty.
        let approximations = unsafe {
            asm!(
                "fld dword ptr [{input}]",
                "fsin",
                "fstp tbyte ptr [{sine}]",
                input = in(reg) &input,
                sine = in(reg) &mut sine,
                out("st(0)") _, out("st(1)") _, out("st(2)") _, out("st(3)") _,
                out("st(4)") _, out("st(5)") _, out("st(6)") _, out("st(7)") _,
            );
            let vector = _mm_set_ss(input);
            [_mm_cvtss_f32(_mm_rsqrt_ss(vector)), _mm_cvtss_f32(_mm_rcp_ss(vector))]
        };
        approximations.map(|value| u64::from(value.to_bits())).into_iter().chain(sine)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether the class changes if `invert_bit` is applied to the result of `leaf`.
    fn is_part_of_class(leaf: u32, invert_bit: fn(&mut CpuidResult), has_faulting: bool) -> bool {
        let read_other_cpuid = |requested_leaf, subleaf| {
            let mut result = __cpuid_count(requested_leaf, subleaf);
            if requested_leaf == leaf {
                invert_bit(&mut result);
            }
            result
        };
        encode_visible_features(read_other_cpuid, 7, has_faulting)
            != encode_visible_features(__cpuid_count, 7, has_faulting)
    }

    type Feature = (&'static str, u32, fn(&mut CpuidResult));

    #[test]
    fn ignores_features_that_a_program_cannot_read() {
        let features: [Feature; _] = [
            ("VMX", 1, |it| it.ecx ^= 1 << 5),
            ("x2APIC", 1, |it| it.ecx ^= 1 << 21),
            ("hypervisor", 1, |it| it.ecx ^= 1 << 31),
            ("HTT", 1, |it| it.edx ^= 1 << 28),
            ("RTM", 7, |it| it.ebx ^= 1 << 11),
            ("SVM", 0x8000_0001, |it| it.ecx ^= 1 << 2),
        ];
        for (name, leaf, invert_bit) in features {
            assert!(!is_part_of_class(leaf, invert_bit, true), "{name}");
            assert!(is_part_of_class(leaf, invert_bit, false), "{name} without faulting");
        }
    }

    #[test]
    fn covers_features_that_a_program_can_read() {
        let features: [Feature; _] = [
            ("FMA", 1, |it| it.ecx ^= 1 << 12),
            ("AVX2", 7, |it| it.ebx ^= 1 << 5),
            ("XSAVE length", 0xd, |it| it.ebx += 64),
            ("LZCNT", 0x8000_0001, |it| it.ecx ^= 1 << 5),
        ];
        for (name, leaf, invert_bit) in features {
            assert!(is_part_of_class(leaf, invert_bit, true), "{name}");
        }
        let encode_with_xcr0 = |xcr0| encode_visible_features(__cpuid_count, xcr0, true);
        assert_ne!(encode_with_xcr0(7), encode_with_xcr0(7 | 1 << 9), "PKRU");
    }
}
