"""Keyed BLAKE3 for one chunk, and AES-128-GCM from the system's libcrypto."""

import ctypes
import struct

TAG_LENGTH = 16
BLAKE3_IV = (0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A)
BLAKE3_PERMUTATION = (2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8)
BLAKE3_LANES = [(i, 4 + i, 8 + i, 12 + i) for i in range(4)] + [
    (i, 4 + (i + 1) % 4, 8 + (i + 2) % 4, 12 + (i + 3) % 4) for i in range(4)
]
CHUNK_START, CHUNK_END, ROOT, KEYED_HASH = 1, 2, 8, 16
GCM_GET_TAG, GCM_SET_TAG = 0x10, 0x11


def rotate_right(word: int, count: int) -> int:
    return (word >> count | word << (32 - count)) % 2**32


def compress_block(chaining_value: list[int], block: bytes, flags: int) -> list[int]:
    state = [*chaining_value, *BLAKE3_IV, 0, 0, len(block), flags]
    words = list(struct.unpack("<16I", block.ljust(64, b"\0")))
    for _ in range(7):
        for index, (a, b, c, d) in enumerate(BLAKE3_LANES):
            for word, first, second in ((words[2 * index], 16, 12), (words[2 * index + 1], 8, 7)):
                state[a] = (state[a] + state[b] + word) % 2**32
                state[d] = rotate_right(state[d] ^ state[a], first)
                state[c] = (state[c] + state[d]) % 2**32
                state[b] = rotate_right(state[b] ^ state[c], second)
        words = [words[index] for index in BLAKE3_PERMUTATION]
    return [state[index] ^ state[index + 8] for index in range(8)]


def compute_keyed_hash(key: bytes, data: bytes) -> bytes:
    if not 0 < len(data) <= 1024:
        raise ValueError(f"data has {len(data)} bytes, expected 1 to 1024")
    chaining_value = list(struct.unpack("<8I", key))
    for offset in range(0, len(data), 64):
        flags = KEYED_HASH | (CHUNK_START if offset == 0 else 0)
        flags |= CHUNK_END | ROOT if offset + 64 >= len(data) else 0
        chaining_value = compress_block(chaining_value, data[offset : offset + 64], flags)
    return struct.pack("<8I", *chaining_value)


# PyDLL keeps the interpreter lock, which is cheaper than releasing it for calls this short.
libcrypto = ctypes.PyDLL("libcrypto.so.3")
libcrypto.EVP_CIPHER_CTX_new.restype = ctypes.c_void_p
libcrypto.EVP_aes_128_gcm.restype = ctypes.c_void_p


class Cipher:
    def __init__(self, key: bytes) -> None:
        self.context = ctypes.c_void_p(libcrypto.EVP_CIPHER_CTX_new())
        algorithm = ctypes.c_void_p(libcrypto.EVP_aes_128_gcm())
        libcrypto.EVP_CipherInit_ex(self.context, algorithm, None, key, None, 1)
        self.length = ctypes.byref(ctypes.c_int())

    def transform_body(self, nonce: bytes, header: bytes, body: bytes, is_sealing: bool) -> bytes:
        output = ctypes.create_string_buffer(len(body))
        libcrypto.EVP_CipherInit_ex(self.context, None, None, None, nonce, int(is_sealing))
        libcrypto.EVP_CipherUpdate(self.context, None, self.length, header, len(header))
        libcrypto.EVP_CipherUpdate(self.context, output, self.length, body, len(body))
        return output.raw

    def seal_packet(self, nonce: bytes, header: bytes, body: bytes) -> bytes:
        ciphertext = self.transform_body(nonce, header, body, True)
        tag = ctypes.create_string_buffer(TAG_LENGTH)
        libcrypto.EVP_CipherFinal_ex(self.context, tag, self.length)
        libcrypto.EVP_CIPHER_CTX_ctrl(self.context, GCM_GET_TAG, TAG_LENGTH, tag)
        return header + ciphertext + tag.raw

    def open_packet(self, nonce: bytes, header: bytes, sealed: bytes) -> bytes:
        body = self.transform_body(nonce, header, sealed[:-TAG_LENGTH], False)
        libcrypto.EVP_CIPHER_CTX_ctrl(self.context, GCM_SET_TAG, TAG_LENGTH, sealed[-TAG_LENGTH:])
        if libcrypto.EVP_CipherFinal_ex(self.context, None, self.length) != 1:
            raise ValueError(f"the packet with header {header.hex()} is not authentic")
        return body
