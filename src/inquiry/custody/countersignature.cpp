#include "inquiry/custody/countersignature.h"

#include <fmt/chrono.h>
#include <openssl/err.h>
#include <openssl/pem.h>
// After pem.h, which it looks for.
#include <openssl/cms.h>
#include <openssl/ts.h>
#include <sodium.h>

#include <memory>
#include <regex>

#include "common/base/error.h"
#include "common/base/text.h"
#include "host/os/files.h"
#include "inquiry/intake/sources.h"

namespace meshtime::inquiry {
namespace {

template <class T>
using Owned = std::unique_ptr<T, void (*)(T*)>;

Owned<TS_REQ> request_for(Digest root) {
  Owned<TS_REQ> request(TS_REQ_new(), TS_REQ_free);
  const Owned<TS_MSG_IMPRINT> imprint(TS_MSG_IMPRINT_new(), TS_MSG_IMPRINT_free);
  const Owned<X509_ALGOR> algorithm(X509_ALGOR_new(), X509_ALGOR_free);
  ensure(request && imprint && algorithm &&
             X509_ALGOR_set0(algorithm.get(), OBJ_nid2obj(NID_sha256), V_ASN1_NULL, nullptr) == 1 &&
             TS_MSG_IMPRINT_set_algo(imprint.get(), algorithm.get()) == 1 &&
             TS_MSG_IMPRINT_set_msg(imprint.get(), root.data(), sizeof root) == 1 &&
             TS_REQ_set_version(request.get(), 1) == 1 && TS_REQ_set_cert_req(request.get(), 1) == 1 &&
             TS_REQ_set_msg_imprint(request.get(), imprint.get()) == 1,
         "OpenSSL builds a request");
  return request;
}

template <class T>
Owned<T> decode(ByteView der, T* (*read)(T**, const std::uint8_t**, long),
                void (*free)(T*)) {  // NOLINT(google-runtime-int)
  const std::uint8_t* next = der.data();
  return {read(nullptr, &next, std::ssize(der)), free};
}

ByteView bytes_in(const ASN1_STRING* text) {
  return {ASN1_STRING_get0_data(text), static_cast<std::size_t>(ASN1_STRING_length(text))};
}

void free_items(ASN1_SEQUENCE_ANY* items) { sk_ASN1_TYPE_pop_free(items, ASN1_TYPE_free); }

/// OpenSSL's own reader of replies knows only PKCS #7, which lacks some of what RFC 5652 allows in a token.
Owned<CMS_ContentInfo> token_of(ByteView reply) {
  const auto items = decode(reply, d2i_ASN1_SEQUENCE_ANY, free_items);
  const auto item = [&](int index) {
    const ASN1_TYPE* each = items ? sk_ASN1_TYPE_value(items.get(), index) : nullptr;
    // NOLINTNEXTLINE(cppcoreguidelines-pro-type-union-access): OpenSSL has no getter
    return each != nullptr && ASN1_TYPE_get(each) == V_ASN1_SEQUENCE ? bytes_in(each->value.sequence)
                                                                     : ByteView();
  };
  const auto status = decode(item(0), d2i_TS_STATUS_INFO, TS_STATUS_INFO_free);
  if (status && ASN1_INTEGER_get(TS_STATUS_INFO_get0_status(status.get())) > TS_STATUS_GRANTED_WITH_MODS)
    throw NotProven("the time-stamping authority refused the request");
  auto token = decode(item(1), d2i_CMS_ContentInfo, CMS_ContentInfo_free);
  if (!status || !token || OBJ_obj2nid(CMS_get0_type(token.get())) != NID_pkcs7_signed ||
      OBJ_obj2nid(CMS_get0_eContentType(token.get())) != NID_id_smime_ct_TSTInfo ||
      CMS_is_detached(token.get()) != 0)
    throw NotProven("the countersignature is not an RFC 3161 reply");
  return token;
}

void free_certificates(STACK_OF(X509) * all) { sk_X509_pop_free(all, X509_free); }

Owned<STACK_OF(X509)> certificates_in(const std::filesystem::path& path) {
  const MappedFile file = map_file(path, 16 * kMaxCountersignatureBytes);
  const Owned<BIO> text(BIO_new_mem_buf(file.bytes.data(), static_cast<int>(file.bytes.size())), BIO_vfree);
  Owned<STACK_OF(X509)> all(sk_X509_new_null(), free_certificates);
  if (auto der = decode(file.bytes, d2i_X509, X509_free)) sk_X509_push(all.get(), der.release());
  while (X509* each = PEM_read_bio_X509_AUX(text.get(), nullptr, nullptr, nullptr))
    sk_X509_push(all.get(), each);
  if (sk_X509_num(all.get()) < 1) throw BadInput(fmt::format("{} holds no certificate", path.string()));
  return all;
}

/// RFC 3161, section 4: only a few stated reasons leave a revoked certificate's earlier tokens valid.
bool voids(const X509_REVOKED& revoked, std::time_t made) {
  const Owned<ASN1_ENUMERATED> stated(
      static_cast<ASN1_ENUMERATED*>(X509_REVOKED_get_ext_d2i(&revoked, NID_crl_reason, nullptr, nullptr)),
      ASN1_ENUMERATED_free);
  const auto reason = stated ? ASN1_ENUMERATED_get(stated.get()) : CRL_REASON_NONE;
  const bool is_planned = reason == CRL_REASON_UNSPECIFIED || reason == CRL_REASON_AFFILIATION_CHANGED ||
                          reason == CRL_REASON_SUPERSEDED || reason == CRL_REASON_CESSATION_OF_OPERATION;
  return !is_planned || ASN1_TIME_cmp_time_t(X509_REVOKED_get0_revocationDate(&revoked), made) <= 0;
}

/// Whether a list in the trusted file has revoked the signer's certificate, or one above it.
bool is_revoked(ByteView reply, const Countersignature& said, const std::filesystem::path& trusted) {
  const auto token = token_of(reply);
  const auto all = certificates_in(trusted);
  CMS_set1_signers_certs(token.get(), all.get(), 0);
  const Owned<STACK_OF(X509)> own(CMS_get1_certs(token.get()), free_certificates);
  X509_add_certs(all.get(), own.get(), X509_ADD_FLAG_UP_REF);
  const Owned<STACK_OF(X509)> chain(CMS_get0_signers(token.get()),
                                    [](STACK_OF(X509) * some) { sk_X509_free(some); });
  for (int below = 0; below < sk_X509_num(chain.get()); ++below) {
    for (int each = 0; each < sk_X509_num(all.get()); ++each) {
      X509* above = sk_X509_value(all.get(), each);
      if (X509_check_issued(above, sk_X509_value(chain.get(), below)) == X509_V_OK)
        X509_add_cert(chain.get(), above, X509_ADD_FLAG_NO_DUP);
    }
  }
  const MappedFile file = map_file(trusted, 16 * kMaxCountersignatureBytes);
  const Owned<BIO> text(BIO_new_mem_buf(file.bytes.data(), static_cast<int>(file.bytes.size())), BIO_vfree);
  ERR_clear_error();
  while (const Owned<X509_CRL> list{PEM_read_bio_X509_CRL(text.get(), nullptr, nullptr, nullptr),
                                    X509_CRL_free}) {
    for (int each = 0; each < sk_X509_num(chain.get()); ++each) {
      X509_REVOKED* revoked = nullptr;
      if (X509_CRL_get0_by_cert(list.get(), &revoked, sk_X509_value(chain.get(), each)) == 1 &&
          voids(*revoked, said.unix_seconds))
        return true;
    }
  }
  if (ERR_GET_REASON(ERR_peek_last_error()) != PEM_R_NO_START_LINE)
    throw BadInput(fmt::format("{} holds a revocation list that is damaged", trusted.string()));
  return false;
}

/// Leaves the cause of a failure in OpenSSL's queue of errors.
bool verifies(ByteView reply, const Countersignature& said, STACK_OF(X509) * trusted) {
  const auto token = token_of(reply);
  const Owned<X509_STORE> store(X509_STORE_new(), X509_STORE_free);
  ensure(store != nullptr, "OpenSSL builds a store");
  for (int each = 0; each < sk_X509_num(trusted); ++each)
    X509_STORE_add_cert(store.get(), sk_X509_value(trusted, each));
  X509_STORE_set_purpose(store.get(), X509_PURPOSE_TIMESTAMP_SIGN);
  X509_STORE_set_flags(store.get(), X509_V_FLAG_PARTIAL_CHAIN);
  X509_VERIFY_PARAM_set_time(X509_STORE_get0_param(store.get()), said.unix_seconds);
  ERR_clear_error();
  return CMS_verify(token.get(), trusted, store.get(), nullptr, nullptr, CMS_BINARY | CMS_CADES) == 1;
}

}  // namespace

Bytes countersignature_request(const Digest& root) {
  const Owned<TS_REQ> request = request_for(root);
  Bytes bytes(static_cast<std::size_t>(i2d_TS_REQ(request.get(), nullptr)));
  std::uint8_t* next = bytes.data();
  i2d_TS_REQ(request.get(), &next);
  return bytes;
}

std::string Countersignature::describe() const {
  if (!accuracy_us) return time + ", of no stated accuracy";
  return fmt::format("{} +- {}.{:06} s", time, *accuracy_us / 1'000'000, *accuracy_us % 1'000'000);
}

Bytes as_reply(ByteView sent) {
  std::string text;
  for (const std::string& line : split_text(as_text(sent), '\n'))
    text += line.starts_with("-----") ? "" : line;
  Bytes der(sent.size());
  std::size_t size = 0;
  const bool base64 = sodium_base642bin(der.data(), der.size(), text.data(), text.size(), " \r", &size,
                                        nullptr, sodium_base64_VARIANT_ORIGINAL) == 0;
  der = base64 ? Bytes(der.begin(), der.begin() + static_cast<std::ptrdiff_t>(size))
               : Bytes(sent.begin(), sent.end());
  if (!decode(ByteView(der), d2i_CMS_ContentInfo, CMS_ContentInfo_free)) return der;
  constexpr std::array<std::uint8_t, 5> kGranted{0x30, 3, 2, 1, 0};
  der.insert(der.begin(), kGranted.begin(), kGranted.end());
  const int length = static_cast<int>(der.size());
  Bytes reply(static_cast<std::size_t>(ASN1_object_size(1, length, V_ASN1_SEQUENCE)));
  std::uint8_t* next = reply.data();
  ASN1_put_object(&next, 1, length, V_ASN1_SEQUENCE, V_ASN1_UNIVERSAL);
  std::copy(der.begin(), der.end(), next);
  return reply;
}

Countersignature read_countersignature(ByteView reply) {
  const auto token = token_of(reply);
  const auto info = decode(bytes_in(*CMS_get0_content(token.get())), d2i_TS_TST_INFO, TS_TST_INFO_free);
  if (!info) throw NotProven("the countersignature's content is malformed");
  const ByteView digest = bytes_in(TS_MSG_IMPRINT_get_msg(TS_TST_INFO_get_msg_imprint(info.get())));
  const std::string stated(as_text(bytes_in(TS_TST_INFO_get_time(info.get()))));
  static const std::regex form(R"((\d{4})(\d\d)(\d\d)(\d\d)(\d\d)(\d\d(\.\d{1,20})?Z))");
  std::tm time{};
  if (!std::regex_match(stated, form) || ASN1_TIME_to_tm(TS_TST_INFO_get_time(info.get()), &time) != 1)
    throw NotProven("the countersignature's time is malformed");
  Countersignature found{
      {digest.begin(), digest.end()}, std::regex_replace(stated, form, "$1-$2-$3T$4:$5:$6"), timegm(&time)};
  if (const TS_ACCURACY* accuracy = TS_TST_INFO_get_accuracy(info.get())) {
    const auto part = [](const ASN1_INTEGER* value) {
      return std::clamp<std::int64_t>(ASN1_INTEGER_get(value), 0, 1'000'000'000);
    };
    found.accuracy_us = part(TS_ACCURACY_get_seconds(accuracy)) * 1'000'000 +
                        part(TS_ACCURACY_get_millis(accuracy)) * 1'000 +
                        part(TS_ACCURACY_get_micros(accuracy));
  }
  return found;
}

Intact is_intact(ByteView reply, const Digest& root) try {
  const Countersignature said = read_countersignature(reply);
  if (!std::ranges::equal(said.digest, root)) return Intact::no;
  const auto token = token_of(reply);
  const Owned<STACK_OF(X509)> own(CMS_get1_certs(token.get()), free_certificates);
  if (verifies(reply, said, own.get())) return Intact::by_itself;
  if (CMS_set1_signers_certs(token.get(), nullptr, 0) < 1) return Intact::unknown;
  const int is_signed =
      CMS_verify(token.get(), nullptr, nullptr, nullptr, nullptr, CMS_BINARY | CMS_NO_SIGNER_CERT_VERIFY);
  return is_signed == 1 ? Intact::unknown : Intact::no;
} catch (const NotProven&) {
  return Intact::no;
}

void check_countersignature(ByteView reply, const Digest& root, const std::filesystem::path& trusted) {
  const Countersignature said = read_countersignature(reply);
  if (!std::ranges::equal(said.digest, root)) throw NotProven("the countersignature is for another root");
  if (is_revoked(reply, said, trusted))
    throw NotProven("the countersignature rests on a certificate that has been revoked");
  if (verifies(reply, said, certificates_in(trusted).get())) return;
  const char* detail = "";
  const char* cause = ERR_reason_error_string(ERR_peek_last_error_data(&detail, nullptr));
  throw NotProven(fmt::format("the countersignature does not verify: {}. {}",
                              cause != nullptr ? cause : "no cause given", detail));
}

}  // namespace meshtime::inquiry
