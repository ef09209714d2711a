package authority

import (
	"crypto/x509"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/quorlog/quorlog/internal/security/credentials"
)

// Step is a part of a rotation. Every member must have loaded the result of one step before any
// loads that of the next; members that are one step apart accept each other.
type Step string

// The steps.
const (
	// StepPrepare makes members trust new keys beside the old ones.
	StepPrepare Step = "prepare"
	// StepActivate makes members use the new keys.
	StepActivate Step = "activate"
	// StepFinish makes members reject the old keys.
	StepFinish Step = "finish"
)

var nextSteps = map[Step]Step{StepFinish: StepPrepare, StepPrepare: StepActivate, StepActivate: StepFinish}

// Rotation selects what StepPrepare replaces.
type Rotation struct {
	ReplacesCA, ReplacesGossipKey, ReplacesTokenKey bool
	// CA, unless nil, is used instead of a generated one.
	CA *CA
	// OldIssuers completes the chains of the current and the former CAs, which CA needs.
	OldIssuers []*x509.Certificate
}

// RunRotationStep performs step, which must follow the previous one. Only StepPrepare uses rotation.
func (a *Authority) RunRotationStep(step Step, rotation Rotation) (err error) {
	s := &a.state
	if expected := nextSteps[s.LastStep]; step != expected {
		return fmt.Errorf("the step is %q, expected %q; a rotation is prepare, activate and finish, in that order", step, expected)
	}
	switch s.LastStep = step; step {
	case StepPrepare:
		err = a.addGenerations(rotation)
	case StepActivate:
		slices.Reverse(s.GossipSecrets)
		slices.Reverse(s.TokenSeeds)
		if slices.Reverse(s.CAs); a.IsReplacingCA() {
			err = a.writeCertificates(s.Members)
		}
	case StepFinish:
		if a.IsReplacingCA() {
			s.RetiredCAs = append(s.RetiredCAs, CA{Certificates: s.CAs[1].Certificates})
		}
		s.CAs, s.GossipSecrets, s.TokenSeeds = s.CAs[:1], s.GossipSecrets[:1], s.TokenSeeds[:1]
	}
	if err != nil {
		return err
	}
	return a.saveAndExport()
}

// IsReplacingCA reports whether a rotation of the CA is in progress.
func (a *Authority) IsReplacingCA() bool { return len(a.state.CAs) > 1 }

func (a *Authority) addGenerations(rotation Rotation) error {
	if rotation.ReplacesGossipKey {
		a.state.GossipSecrets = append(a.state.GossipSecrets, generateSecret())
	}
	if rotation.ReplacesTokenKey {
		a.state.TokenSeeds = append(a.state.TokenSeeds, generateSecret())
	}
	if rotation.ReplacesCA {
		if err := a.checkSuccessor(rotation.CA, rotation.OldIssuers); err != nil {
			return err
		}
		if err := a.addCA(rotation.CA); err != nil {
			return err
		}
		a.state.CAs[1].Generation = credentials.Generation(hex.EncodeToString(generateSecret()[:6]))
	}
	return nil
}
