# The record layer

Profiles put about a tenth of the cluster's CPU time in OpenSSL, whose DTLS record layer we used through a memory BIO. Its replay
window of 64 records also dropped reordered datagrams, and we counted those as forgeries, toward the key's integrity limit:
`network_reordered_records_are_rejected.py` had 24 of 24 delayed datagrams rejected, and now has none.

The handshake stays DTLS. It exports a key for each direction, the `SSL` object is freed, and `RecordCipher` calls AES-GCM.

## Measurements

CPU time to encrypt and decrypt one datagram, with warm caches, in three alternating runs on a busy machine (`net_layer_benchmark`):

| Datagram bytes | DTLS, ns | OpenSSL's EVP, ns | One copy of it, ns |
|---|---|---|---|
| 100 | 1,691 to 1,722 | 1,080 to 1,124 | 5 |
| 1,200 | 2,548 to 2,600 | 1,714 to 1,819 | 17 |
| 16,384 | 13,364 to 13,559 | 11,220 to 11,510 | 200 |

A record's overhead fell from 49 to 35 bytes, with the envelope.

**Wrong guess: the copies matter.** Encryption now reads the packet and writes into the `sendmmsg` buffer, which removes DTLS's copies.
Two remain: into the chunk, which retransmission needs, and from chunks into the packet. Each is 1% of the encryption. One more call of
`EVP_CipherUpdate` costs 20 to 80 ns, so encrypting from the chunks would be slower than copying them.

Most of what remains for a small record is OpenSSL 3.0's parameter lookup by name. Encryption alone, two runs:

| Library | 100 bytes, ns | 1,200 | 16,384 |
|---|---|---|---|
| OpenSSL's EVP | 514, 525 | 772, 773 | 5,312, 5,963 |
| OpenSSL's undocumented `CRYPTO_gcm128_*` over AES-ECB | 193, 205 | 587, 577 | 6,259, 6,522 |
| libgcrypt 1.10 | 299, 256 | 509, 489 | 4,677, 4,090 |
| Nettle 3.8 (chosen) | 164, 154 | 766, 774 | 9,614, 9,806 |

**Wrong guess: warm figures predict the cluster.** I computed that the best library would save under 0.1 cores, and landed EVP. On a quiet
machine the storm then used as many cores as before. A node encrypts one or two records after each wake-up, with cold caches, so a record's cost
follows the code that it touches: about 5 us at each end in an idle cluster, against 0.5 warm. Share of the nodes' CPU samples in each
library, 36 nodes, 3 s and one run each, on a busy machine:

| Records by | Idle | Calm | Storm |
|---|---|---|---|
| DTLS | | 11.4% | |
| OpenSSL's EVP | 10.4%, and 1% in `strcmp` | 6.7%, and 0.6% | 5.6% |
| libgcrypt | 4.8% | | |
| Nettle (chosen) | 4.1% | 3.3% | 3.8% |

Nettle's calls are plain functions that cannot fail and need no initialization, which matters in a client library. It is slower for each
byte: 4 us more for a record of 16 KiB, or 3% of a core at 100 MB/s. The handshake stays OpenSSL's.

## Decisions

| Subject | Choice | Why |
|---|---|---|
| Record number | All 32 bits on the wire | A key ends at 2^24.5 records, so the number cannot wrap and needs no reconstruction |
| Replay check | Before decryption | A duplicate is then no forgery attempt, and does not count toward the limit |
| Renewal | Still a full handshake | It checks the certificates again and keeps forward secrecy. QUIC's key update does neither |
| Padding | After the tag | It is neither encrypted nor read |
| Versions | A hello extension, and the handshake completes even if the ranges are disjoint | ALPN would fail with an unauthenticated alert that names no range |
