//! OpenID Connect's authorization code flow, with PKCE.
//!
//! The page keeps one secret for the length of a login. The state, the nonce and the verifier all derive from it, so
//! strangers can make the server remember nothing, and a code is of use only to the page that asked for it.

use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use openidconnect::core::{
    CoreAuthPrompt, CoreAuthenticationFlow, CoreClient, CoreGenderClaim, CoreJweContentEncryptionAlgorithm,
    CoreJwsSigningAlgorithm, CoreProviderMetadata,
};
use openidconnect::{
    AdditionalClaims, AuthorizationCode, ClientId, ClientSecret, CsrfToken, EndpointMaybeSet, EndpointNotSet,
    EndpointSet, HttpRequest, HttpResponse, IdToken, IssuerUrl, Nonce, PkceCodeChallenge, PkceCodeVerifier,
    RedirectUrl, Scope, TokenResponse,
};
use postern_wire::Hash;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

use crate::pages::RETURN_PAGE;
use crate::register::Identity;

const CALL_TIME_MAX: Duration = Duration::from_secs(10);
/// So long the provider's description and keys are used without asking again.
const DISCOVERY_LIFE: Duration = Duration::from_secs(60);
/// How long ago the provider may have checked who she is. The clocks' difference counts too.
const PROOF_AGE_MAX: Duration = Duration::from_secs(300);

#[derive(clap::Args)]
#[command(next_help_heading = "Logins through OpenID Connect")]
pub struct ProviderOptions {
    /// The provider, such as https://login.example.org/realms/staff
    #[arg(long, value_name = "URL", requires_all = ["oidc_client_id", "public_url"])]
    oidc_issuer: Option<String>,
    /// What the provider calls this server
    #[arg(long, value_name = "ID", requires = "oidc_issuer")]
    oidc_client_id: Option<String>,
    /// A file with the client's secret, if it has one
    #[arg(long, value_name = "FILE", requires = "oidc_issuer")]
    oidc_secret_file: Option<PathBuf>,
    /// Where browsers reach this server. Register URL/logged-in.html with the provider as the redirect address
    #[arg(long, value_name = "URL", requires = "oidc_issuer")]
    public_url: Option<String>,
    /// A scope to ask for beside openid
    #[arg(long, value_name = "SCOPE", default_value = "profile")]
    oidc_scope: Vec<String>,
    /// The ID token's claim that lists a person's groups
    #[arg(long, value_name = "CLAIM", default_value = "groups")]
    oidc_groups_claim: String,
    /// The ID token's claim that names a group's member. Choose one that people cannot change themselves
    #[arg(long, value_name = "CLAIM", default_value = "preferred_username")]
    oidc_name_claim: String,
}

/// It is first called at a login, so that tokens still work while it is down.
pub struct Provider {
    options: ProviderOptions,
    issuer: IssuerUrl,
    client_id: ClientId,
    secret: Option<ClientSecret>,
    redirect: RedirectUrl,
    agent: ureq::Agent,
    discovered: Mutex<Option<(Instant, Arc<Client>)>>,
}

type Client = CoreClient<
    EndpointSet,
    EndpointNotSet,
    EndpointNotSet,
    EndpointNotSet,
    EndpointMaybeSet,
    EndpointMaybeSet,
>;
type TokenWithGroups =
    IdToken<Others, CoreGenderClaim, CoreJweContentEncryptionAlgorithm, CoreJwsSigningAlgorithm>;

#[derive(Debug, Clone, Serialize, Deserialize)]
struct Others(Map<String, Value>);

impl AdditionalClaims for Others {}

/// What a page needs to send her to the provider.
#[derive(Serialize)]
pub(crate) struct Departure {
    url: String,
    state: String,
    secret: String,
}

impl ProviderOptions {
    pub fn provider(self) -> Result<Option<Provider>> {
        let (Some(issuer), Some(client_id), Some(url)) =
            (&self.oidc_issuer, &self.oidc_client_id, &self.public_url)
        else {
            return Ok(None);
        };
        let read = |path: &PathBuf| {
            let text = postern_net::check_private(path).and_then(|()| std::fs::read_to_string(path));
            text.map(|it| ClientSecret::new(it.trim().into())).with_context(|| path.display().to_string())
        };
        postern_http::check_confidential(url)?;
        let uses_https = postern_http::check_confidential(issuer)?;
        Ok(Some(Provider {
            issuer: IssuerUrl::new(issuer.clone())?,
            client_id: ClientId::new(client_id.clone()),
            secret: self.oidc_secret_file.as_ref().map(read).transpose()?,
            redirect: RedirectUrl::new(format!("{}/{RETURN_PAGE}", url.trim_end_matches('/')))?,
            agent: postern_http::agent(postern_http::root_certificates(uses_https)?, CALL_TIME_MAX),
            discovered: Mutex::default(),
            options: self,
        }))
    }
}

impl Provider {
    pub(crate) fn depart(&self) -> Result<Departure> {
        let (client, secret) = (self.client()?, crate::new_secret());
        let [state, nonce, verifier] = derive(&secret);
        let (url, state, _) = client
            .authorize_url(
                CoreAuthenticationFlow::AuthorizationCode,
                || CsrfToken::new(state),
                || Nonce::new(nonce),
            )
            .add_scopes(self.options.oidc_scope.iter().cloned().map(Scope::new))
            .set_pkce_challenge(PkceCodeChallenge::from_code_verifier_sha256(&PkceCodeVerifier::new(
                verifier,
            )))
            // Or the provider's cookie on a lost laptop would let its finder in.
            .add_prompt(CoreAuthPrompt::Login)
            .set_max_age(Duration::ZERO)
            .url();
        postern_http::check_confidential(url.as_str())?;
        Ok(Departure { url: url.into(), state: state.into_secret(), secret })
    }

    pub(crate) fn identify(&self, secret: &str, code: String) -> Result<Identity> {
        let (client, [_, nonce, verifier]) = (self.client()?, derive(secret));
        let exchange = client.exchange_code(AuthorizationCode::new(code))?;
        let answer =
            exchange.set_pkce_verifier(PkceCodeVerifier::new(verifier)).request(&|it| self.call(it))?;
        let token: TokenWithGroups =
            answer.id_token().context("the provider gave no ID token")?.to_string().parse()?;
        let claims = token.claims(&client.id_token_verifier(), &Nonce::new(nonce))?;
        let proved_at = claims.auth_time().context("the ID token has no auth_time")?;
        let age = SystemTime::from(proved_at).elapsed().unwrap_or_default();
        ensure!(age <= PROOF_AGE_MAX, "the provider did not ask anew who she is, or a clock is wrong");

        let (all, subject) = (json!(claims), claims.subject().to_string());
        let groups = match &all[&self.options.oidc_groups_claim] {
            Value::Array(groups) => groups.iter().filter_map(Value::as_str).map(Into::into).collect(),
            other => other.as_str().map(Into::into).into_iter().collect(),
        };
        let name = all[&self.options.oidc_name_claim].as_str().unwrap_or(&subject).into();
        Ok(Identity::Vouched { subject, name, groups })
    }

    fn client(&self) -> Result<Arc<Client>> {
        let discovered = || self.discovered.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some((_, client)) = discovered().clone().filter(|(at, _)| at.elapsed() < DISCOVERY_LIFE) {
            return Ok(client);
        }
        let metadata = CoreProviderMetadata::discover(&self.issuer, &|it| self.call(it))?;
        let client =
            CoreClient::from_provider_metadata(metadata, self.client_id.clone(), self.secret.clone());
        let client = Arc::new(client.set_redirect_uri(self.redirect.clone()));
        *discovered() = Some((Instant::now(), client.clone()));
        Ok(client)
    }

    fn call(&self, request: HttpRequest) -> io::Result<HttpResponse> {
        postern_http::check_confidential(&request.uri().to_string())?;
        let (head, body) = request.into_parts();
        let answer = if body.is_empty() {
            self.agent.run(ureq::http::Request::from_parts(head, ()))
        } else {
            self.agent.run(HttpRequest::from_parts(head, body))
        };
        let (head, mut body) = answer.map_err(io::Error::other)?.into_parts();
        Ok(HttpResponse::from_parts(head, body.read_to_vec().map_err(io::Error::other)?))
    }
}

fn derive(secret: &str) -> [String; 3] {
    ["state ", "nonce ", "verifier "].map(|part| Hash::of(&[part.as_bytes(), secret.as_bytes()]).to_string())
}
