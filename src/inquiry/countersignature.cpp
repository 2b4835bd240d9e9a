#include "inquiry/countersignature.h"

#include <fmt/chrono.h>
#include <openssl/err.h>
#include <openssl/ts.h>

#include <memory>

#include "common/base/error.h"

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

Owned<TS_RESP> parse_reply(ByteView reply) {
  const std::uint8_t* next = reply.data();
  Owned<TS_RESP> parsed(d2i_TS_RESP(nullptr, &next, std::ssize(reply)), TS_RESP_free);
  if (!parsed) throw NotProven("the countersignature is not an RFC 3161 reply");
  if (TS_RESP_get_tst_info(parsed.get()) == nullptr)
    throw NotProven("the time-stamping authority refused the request");
  return parsed;
}

}  // namespace

Bytes countersignature_request(const Digest& root) {
  const Owned<TS_REQ> request = request_for(root);
  Bytes bytes(static_cast<std::size_t>(i2d_TS_REQ(request.get(), nullptr)));
  std::uint8_t* next = bytes.data();
  i2d_TS_REQ(request.get(), &next);
  return bytes;
}

Countersignature read_countersignature(ByteView reply) {
  const Owned<TS_RESP> parsed = parse_reply(reply);
  TS_TST_INFO* info = TS_RESP_get_tst_info(parsed.get());
  const ASN1_OCTET_STRING* digest = TS_MSG_IMPRINT_get_msg(TS_TST_INFO_get_msg_imprint(info));
  std::tm time{};
  if (ASN1_TIME_to_tm(TS_TST_INFO_get_time(info), &time) != 1)
    throw NotProven("the countersignature's time is malformed");
  const std::uint8_t* first = ASN1_STRING_get0_data(digest);
  return {{first, first + ASN1_STRING_length(digest)}, fmt::format("{:%Y-%m-%dT%H:%M:%S}Z", time)};
}

void check_countersignature(ByteView reply, const Digest& root, const std::filesystem::path& trusted) {
  const Owned<TS_RESP> parsed = parse_reply(reply);
  const Owned<TS_VERIFY_CTX> context(TS_REQ_to_TS_VERIFY_CTX(request_for(root).get(), nullptr),
                                     TS_VERIFY_CTX_free);
  ensure(context != nullptr, "OpenSSL builds a context");
  X509_STORE* store = TS_VERIFY_CTX_set_store(context.get(), X509_STORE_new());
  if (store == nullptr || X509_STORE_load_file(store, trusted.c_str()) != 1)
    throw BadInput(fmt::format("{} is not a file of PEM certificates", trusted.string()));
  TS_VERIFY_CTX_add_flags(context.get(), TS_VFY_SIGNATURE);
  ERR_clear_error();
  if (TS_RESP_verify_response(context.get(), parsed.get()) == 1) return;
  const char* cause = ERR_reason_error_string(ERR_peek_last_error());
  throw NotProven(
      fmt::format("the countersignature does not verify: {}", cause != nullptr ? cause : "no cause given"));
}

}  // namespace meshtime::inquiry
