#include "device/log/gateway/issuer_census.h"

namespace meshtime {
namespace {

constexpr Nanos kPatience = 30 * kSecond;

}  // namespace

void IssuerCensus::run() {
  if (std::exchange(edition_, peers_.edition) != peers_.edition) {
    peers_.has_listed_issuers = false;
    after_ = {};
    token_.reset();
    ask_at_ = context_.now;
  }
  if (!peers_.has_listed_issuers && peers_.archiving && context_.now >= ask_at_) ask();
}

void IssuerCensus::ask() {
  token_ = ++last_token_;
  ask_at_ = context_.now + kPatience;
  output_.push_back({.token = last_token_, .log = after_, .next = true});
}

void IssuerCensus::on_archived(const std::optional<LogHolding>& holding) {
  token_.reset();
  if (!holding || edition_ != peers_.edition) return;
  peers_.has_listed_issuers = holding->log <= after_;
  if (peers_.has_listed_issuers) return;
  peers_.note_issuer(holding->log.device);
  after_ = {holding->log.device, ~BootId{0}, Stream::journal};
  ask();
}

}  // namespace meshtime
