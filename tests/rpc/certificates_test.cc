#include "rpc/certificates.h"

#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>
#include <ctime>

#include "base/whole_file.h"
#include "rpc/openssl.h"
#include "support/result_assertions.h"
#include "support/temporary_directory.h"

namespace capfs {
namespace {

class CertificatesTest : public testing::Test {
 protected:
  Result<Credentials> read_credentials_text(const std::string& pem) {
    EXPECT_OK(write_whole_file(path, pem, 0600));
    return read_credentials(path);
  }

  TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / "key.pem";
  CertificateAuthority authority = create_certificate_authority("cluster").value();
  Credentials credentials = issue_credentials(authority, Role::kAdministrator, "admin").value();
};

TEST_F(CertificatesTest, StoredAuthorityIssuesCredentialsInAPrivateFile) {
  ASSERT_OK(write_certificate_authority(path, authority));
  EXPECT_EQ(status(path).permissions(), std::filesystem::perms{0600});
  const CertificateAuthority stored_authority = read_certificate_authority(path).value();
  ASSERT_OK(
      write_credentials(path, issue_credentials(stored_authority, Role::kWorker, "w-1").value()));
  EXPECT_EQ(status(path).permissions(), std::filesystem::perms{0600});

  const Credentials stored = read_credentials(path).value();
  EXPECT_EQ(stored.identity.role, Role::kWorker);
  EXPECT_EQ(stored.identity.name, "w-1");
  EXPECT_EQ(stored.authority_certificate, authority.certificate);
  EXPECT_ERROR(read_certificate_authority(path), ErrorCode::kInvalidArgument);
}

TEST_F(CertificatesTest, AcceptsCrlfAndAByteOrderMark) {
  const std::string pem =
      credentials.private_key + credentials.certificate + credentials.authority_certificate;
  EXPECT_OK(read_credentials_text("\xEF\xBB\xBF" + boost::replace_all_copy(pem, "\n", "\r\n")));
}

TEST_F(CertificatesTest, RejectsPartsThatDoNotBelongTogether) {
  const CertificateAuthority other = create_certificate_authority("cluster").value();
  for (const std::string& pem :
       {std::string(), credentials.private_key + credentials.certificate,
        other.private_key + credentials.certificate + authority.certificate,
        credentials.private_key + credentials.certificate + other.certificate}) {
    const Result<Credentials> result = read_credentials_text(pem);
    ASSERT_TRUE(has_error_code(result, ErrorCode::kInvalidArgument));
    EXPECT_THAT(result.error().message, testing::StartsWith(path.native()));
  }
  EXPECT_ERROR(issue_credentials(authority, Role::kWorker, "a\nb"), ErrorCode::kInvalidArgument);
}

TEST_F(CertificatesTest, CertificatesStayValidAfterAClockStep) {
  constexpr std::time_t kStep = 300 * 24h / 1s;
  std::time_t earlier_time = std::time(nullptr) - kStep;
  std::time_t later_time = std::time(nullptr) + kStep;
  for (const std::string& pem : {authority.certificate, credentials.certificate}) {
    const CertificatePointer certificate = parse_certificate(pem).value();
    EXPECT_EQ(X509_cmp_time(X509_get0_notBefore(certificate.get()), &earlier_time), -1);
    EXPECT_EQ(X509_cmp_time(X509_get0_notAfter(certificate.get()), &later_time), 1);
  }
}

}  // namespace
}  // namespace capfs
