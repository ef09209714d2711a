package credentials_test

import (
	"crypto/tls"
	"crypto/x509"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/security/authority"
	"github.com/quorlog/quorlog/internal/security/authority/authoritytest"
	"github.com/quorlog/quorlog/internal/security/credentials"
)

func TestClientRejectsCachedCertificatesOnceTheyAreInvalid(t *testing.T) {
	for cause, invalidate := range map[string]func(*authoritytest.Cluster){
		"its expiry": func(*authoritytest.Cluster) { time.Sleep(authority.DefaultValidity) },
		"the removal of its CA": func(cluster *authoritytest.Cluster) {
			for _, step := range []authority.Step{authority.StepPrepare, authority.StepActivate, authority.StepFinish} {
				cluster.RotateKeys(step)
			}
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			cluster := authoritytest.NewCluster(t, nil)
			server, _ := cluster.IssueMember(service.RoleGateway, "g")
			foreign, _ := authoritytest.NewCluster(t, nil).IssueMember(service.RoleGateway, "g")
			client := requireValue(credentials.LoadClient(cluster.GetAdminSource()))
			isAccepted := func(member *credentials.Member) bool {
				config, _ := client.PrepareDial()
				certificates := []*x509.Certificate{member.GetClientAcceptConfig().Certificates[0].Leaf}
				return config.VerifyConnection(tls.ConnectionState{PeerCertificates: certificates}) == nil
			}
			for range 2 {
				if !isAccepted(server) || isAccepted(foreign) {
					t.Error("expected that the client accepts only the certificate of its own cluster")
				}
			}
			invalidate(cluster)
			if time.Sleep(time.Minute); isAccepted(server) {
				t.Errorf("the client accepts a certificate after %s", cause)
			}
		})
	}
}
