//! The digests by which manifests name their blobs.

use std::io::{self, Read};

use anyhow::{Result, ensure};
use oci_spec::image::{Digest, DigestAlgorithm};
use ring::digest::{Context, SHA256, SHA512, digest};

use crate::reference::parse_digest;

/// Returns the SHA-256 digest of `bytes`.
pub(crate) fn compute_digest(bytes: &[u8]) -> String {
    format!("sha256:{}", hex::encode(digest(&SHA256, bytes)))
}

/// Hashes what is read through it.
pub(crate) struct DigestReader<R> {
    source: R,
    /// Absent if nothing is verified.
    expected: Option<(Digest, Context)>,
}

impl<R: Read> DigestReader<R> {
    pub fn new(source: R, expected_digest: Option<&str>) -> Result<Self> {
        let expected = expected_digest.map(parse_digest).transpose()?.map(|digest| {
            let is_long = *digest.algorithm() == DigestAlgorithm::Sha512;
            (digest, Context::new(if is_long { &SHA512 } else { &SHA256 }))
        });
        Ok(Self { source, expected })
    }

    /// Fails unless the bytes so far have the expected digest.
    pub fn verify_digest(self) -> Result<()> {
        let Some((expected, context)) = self.expected else { return Ok(()) };
        let actual = format!("{}:{}", expected.algorithm(), hex::encode(context.finish()));
        ensure!(
            actual == expected.as_ref(),
            "it is corrupt: its digest is {actual}, not {expected}"
        );
        Ok(())
    }
}

impl<R: Read> Read for DigestReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let byte_count = self.source.read(buffer)?;
        if let Some((_, context)) = &mut self.expected {
            context.update(&buffer[..byte_count]);
        }
        Ok(byte_count)
    }
}
